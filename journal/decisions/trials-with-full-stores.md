# Trials with full stores

Nearly empty stores hid most of what a repair or a vouch costs. `--copies` starts the keepers as puts and repair would have left them.
