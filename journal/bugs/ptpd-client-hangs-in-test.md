# ptpd could hang in a test

- **Found by** the independent test of the clients: at 16 Hz, half of 32 ptpd clients hung in 7 minutes, also below ptpd.
- **Cause.** By its source, ptpd 2.3.1 draws each Delay_Req interval from zero upwards and arms a periodic timer with it. A period of
  microseconds leaves time only for the signal handler. The observed rate implies a threshold of about 13 µs. The one test with
  a ptpd client makes a few draws at 1 Hz, so it would fail about once in 50,000 runs.
- **Fix.** ptpd seeds its draws from the MAC address, which the test now sets. Its assertions and rates are unchanged.
- **Test.** `test_ptpd_measures_utc_from_a_synctree_grandmaster`. The hang was never seen in it.
