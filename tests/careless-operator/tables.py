"""Counts the rows of the store's table of transactions, from the footers of its Parquet files."""

import io

from venue import require


def read_number(data):
    number = shift = 0
    while (byte := data.read(1)[0]) & 0x80:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
    return number | byte << shift


def read_value(data, kind):
    """As much of Thrift's compact encoding as a footer begins with. A struct becomes its fields, by number."""
    if kind in (4, 5, 6):
        return read_number(data) >> 1
    if kind in (3, 8):
        return data.read(1 if kind == 3 else read_number(data))
    if kind == 9:
        count, kind = divmod(data.read(1)[0], 16)
        return [read_value(data, kind) for _ in range(read_number(data) if count == 15 else count)]
    return dict(read_fields(data)) if kind == 12 else kind == 1


def read_fields(data):
    field = 0
    while head := data.read(1)[0]:
        field = field + (head >> 4) if head >> 4 else read_number(data) >> 1
        yield field, read_value(data, head & 15)


def rows_in(path):
    data = path.read_bytes()
    footer = io.BytesIO(data[-8 - int.from_bytes(data[-8:-4], "little") :])
    return next(value for field, value in read_fields(footer) if field == 3)


def require_each_row_once(venue, count):
    """Each file is named after its first transaction, so it must begin where the one before it ends."""
    following = 1
    for path in venue.objects("transactions"):
        require(int(path.stem) == following, f"{path} follows the row {following - 1}")
        following += rows_in(path)
    require(following == count + 1, f"the table has {following - 1} rows of {count}")
