# A day's backlog
