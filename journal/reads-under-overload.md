# Reads under overload
