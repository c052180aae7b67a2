# The bugs of 0.3

An outside check of 0.3 found these. Each page says how one showed, what caused it, how it was mended and which test shows it.
