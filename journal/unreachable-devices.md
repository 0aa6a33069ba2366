# Devices that accept no connection
