# A port without timers
