# Page faults in 1,000 files hung a mount after an outage

Script: `pages/faults_after_outage_hang_mount`, by a tester (a model), which is also the test. See [the account of its cause and fix](stress-blocking-pool-deadlock.md).
