"""Formats a daemon's configuration as TOML. tomli_w needs ten times as long for each."""

import json

from .classes import Table

CONFIG_HEADER = "# Written by synctree-fleet, which replaces any edit.\n"
STRING_ENCODER = json.JSONEncoder(ensure_ascii=False)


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
    for key, value in config.items():
        if type(value) is dict:
            tables_text += f"\n[{key}]\n{format_members(value)}"
        elif type(value) is list and value and all(type(element) is dict for element in value):
            tables_text += "".join([f"\n[[{key}]]\n{format_members(table)}" for table in value])
        else:
            text += f"{key} = {format_value(value)}\n"
    return text + tables_text
