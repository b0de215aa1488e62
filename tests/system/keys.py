"""Gives a daemon its authentication keys."""

KEYS = {
    1: "SHA256-128 HEX:" + "11" * 32,
    2: "AES256 HEX:" + "22" * 32,
}


def configure_keys(daemon, key_ids, active_key_id, keys=KEYS, **options):
    lines = ["[security_association]", "spp 3", "seqid_window 0"]
    lines += [f"{key_id} {keys[key_id]}" for key_id in key_ids]
    (daemon.directory / "sa.cfg").write_text("\n".join(lines))
    (daemon.directory / "sa.cfg").chmod(0o640)
    daemon.config["authentication"] = dict(
        sa_file="sa.cfg", spp=3, active_key_id=active_key_id, **options
    )
    daemon.write_config()
    return daemon
