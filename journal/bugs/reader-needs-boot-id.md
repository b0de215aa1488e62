# A reader without the kernel's boot id could not open the page

- **Found by** the independent tests of clients and of packages: `clients/container_boot_id_makes_page_stale`,
  `packages/reader_needs_proc_sys`.
- **Symptom.** `synctree_open` failed in systemd-nspawn, in LXC, and with `ProcSubset=pid`.
- **Cause.** The boot id was the only evidence that a page is of this boot.
- **Fix.** A running daemon's lock on the file is evidence too, and so is a tmpfs if the boot id is hidden or
  replaced. Without /proc, the offset of CLOCK_REALTIME shows another time namespace.
- **Tests.** `test_reader_needs_no_boot_id` and `test_reader_without_proc_notices_another_time_namespace`.
- **Cost.** None.
