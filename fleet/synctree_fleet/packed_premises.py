"""The premises as commissioning.json has them since version 4.

It has each distinct table once, and "INDEX NAME" for each node. A later `plan` reads a few of them,
so they are unpacked only on access.
"""

from collections.abc import Iterator, Mapping, MutableMapping

from .classes import Table


class PackedPremises(MutableMapping[str, Table]):
    def __init__(self, entries: dict[str, str], tables: list[Table]) -> None:
        self.entries, self.tables = entries, tables
        self.indices = {tuple(table.items()): index for index, table in enumerate(tables)}

    def __getitem__(self, key: str) -> Table:
        index, _, name = self.entries[key].partition(" ")
        return self.tables[int(index)] | {"name": name}

    def __setitem__(self, key: str, table: Table) -> None:
        shared_table = table | {"name": ""}
        index = self.indices.setdefault(tuple(shared_table.items()), len(self.tables))
        if index == len(self.tables):
            self.tables.append(shared_table)
        self.entries[key] = f"{index} {table.get('name', '')}"

    def __delitem__(self, key: str) -> None:
        del self.entries[key]

    def __iter__(self) -> Iterator[str]:
        return iter(self.entries)

    def __len__(self) -> int:
        return len(self.entries)

    def __copy__(self) -> "PackedPremises":
        return PackedPremises(self.entries.copy(), self.tables.copy())

    def list_used_indices(self) -> list[int]:
        """Returns them in the order of their first use."""
        texts = dict.fromkeys([text.partition(" ")[0] for text in self.entries.values()])
        return list(map(int, texts))


def pack_premises(premises: Mapping[str, Table]) -> Table:
    """Returns the members of the file. Equal premises give equal members."""
    if isinstance(premises, PackedPremises) and premises.list_used_indices() == list(
        range(len(premises.tables))
    ):
        packed = premises
    else:
        packed = PackedPremises({}, [])
        packed.update(premises.items())
    return {"premises": packed.entries, "premise_tables": packed.tables}


def unpack_premises(document: Table) -> list[Table]:
    """Reverses `pack_premises` in `document`, and returns the distinct tables."""
    if (tables := document.pop("premise_tables", None)) is None:
        return list(document.get("premises", {}).values())
    premises = document["premises"] = PackedPremises(document.get("premises", {}), tables)
    return [tables[index] for index in premises.list_used_indices()]
