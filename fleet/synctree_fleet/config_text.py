"""Formats and parses a daemon's configuration. tomli_w and tomllib need ten times as long."""

import functools
import json
import re
import tomllib

from .classes import Table
from .client_ports import convert_parents_to_ports

CONFIG_HEADER = "# Written by synctree-fleet, which replaces any edit.\n"
STRING_ENCODER = json.JSONEncoder(ensure_ascii=False)
# A table's header, or a member whose value means the same in JSON.
LINE_PATTERN = re.compile(
    r'(\[\w+\]|\[\[\w+\]\])|(\w+) = (-?[0-9][0-9.e+-]*|"[ !#-Z^-~]*"|true|false)', re.ASCII
)


def format_value(value: object) -> str:
    if type(value) is str:
        return STRING_ENCODER.encode(value).replace("\x7f", r"\u007f")
    if type(value) is bool:
        return "true" if value else "false"
    if type(value) is list:
        return "[" + "".join([f"\n  {format_value(element)}," for element in value]) + "\n]"
    if type(value) is dict:
        return "{ " + ", ".join(f"{key} = {format_value(value[key])}" for key in value) + " }"
    return repr(value)


def format_members(table: Table) -> str:
    return "".join([f"{key} = {format_value(value)}\n" for key, value in table.items()])


def format_config(config: Table) -> str:
    """The keys must be bare keys of TOML."""
    text, tables_text = CONFIG_HEADER, ""
    for key, value in convert_parents_to_ports(config).items():
        if type(value) is dict:
            tables_text += f"\n[{key}]\n{format_members(value)}"
        elif type(value) is list and value and all(type(element) is dict for element in value):
            tables_text += "".join([f"\n[[{key}]]\n{format_members(table)}" for table in value])
        else:
            text += f"{key} = {format_value(value)}\n"
    return text + tables_text


@functools.lru_cache(maxsize=4096)
def parse_line(line: str) -> tuple[str | None, str, object]:
    """Returns the header, or else the key and the value. Raises ValueError for any other line."""
    if not (match := LINE_PATTERN.fullmatch(line)):
        raise ValueError(f"expected a header or a scalar member, got {line!r}")
    return match[1], match[2], match[3] and json.loads(match[3])


def parse_config(text: str) -> Table:
    """Equals `tomllib.loads` for valid TOML."""
    config: Table = {}
    table, lines = config, filter(None, text.removeprefix(CONFIG_HEADER).split("\n"))
    try:
        for header, key, value in map(parse_line, lines):
            if not header:
                table[key] = value
            elif header.startswith("[["):
                config.setdefault(header[2:-2], []).append(table := {})
            else:
                table = config[header[1:-1]] = {}
    except ValueError:
        return tomllib.loads(text)
    return config
