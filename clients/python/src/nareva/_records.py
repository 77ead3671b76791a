"""The rows of a CSV file, by the rules of the Java classes CsvHeader and CsvRowReader.

The csv module does not suffice: at its field size limit it resumes inside the quoted cell, whose
remaining lines would become other patients' rows.
"""

import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from nareva._cells import normalize_column_name, normalize_id

_SEPARATORS = ",;\t|"
# UTF-32LE precedes UTF-16LE, whose byte order mark is a prefix of its own.
_ENCODINGS = ("utf-32-le", "utf-32-be", "utf-16-le", "utf-16-be")
_MAX_HEADER_ROW = 100
_MAX_ROW_LENGTH = 2**20
_MAX_CELL_LENGTH = 2**17
_LINE_BREAK = re.compile(r"\r\n?|\n")
_TITLE_CAPTION = re.compile(r"(?:sort|group|filter)(?:ed)?by:?")
_TOTALS_WORDS = r"(?:grand |sub-?)?totals?|sum|summe|gesamt|totale|totaal"
_TOTALS_CAPTION = re.compile(rf"(?!sum$)(?:{_TOTALS_WORDS})(?: ?[:(.].*)?", re.IGNORECASE)
_ID_AFTER_PREFIX = r"[:.][a-z_/-]*[0-9][a-z0-9_/-]*"
# "ALL:1001" is a caption only in a row with an empty cell, as in Java's rows without a category.
_AMBIGUOUS_CAPTION = re.compile(rf"(?:avg|all){_ID_AFTER_PREFIX}", re.IGNORECASE)
_SUMMARY_CAPTION = re.compile(
    # "MIN:1001" is an id with a prefix.
    rf"(?!(?:min|max|std){_ID_AFTER_PREFIX}$)"
    rf"\(?(?:{_TOTALS_WORDS}|average|avg|mean|median|count|overall|all|min|minimum|max|maximum"
    r"|std|stdev)(?: ?[:().].*)?",
    re.IGNORECASE,
)
# A normalized id such as "1001 total" or a note, as in the Java class PatientGrouper.
_CAPTION_ID = re.compile(
    r".* (?:(?:sub-?)?totals?|gesamt|ergebnis|totale|totaal|count|average):?"
    r"|(?:.*[0-9][a-z]*|grand) (?:sum|summe|mean|avg|min|max)"
    r"|[^0-9]*[0-9].*[ (-](?:sub-?)?totals?(?:[)]| [(].*)?"
    r"|(?:sub-?)?totals?(?:[(].*)?"
    r"|(?:sum|summary|avg|min|max) (?:for|of)[ :].*|.* sum ?:.*"
    r"|(?:(?:grand |sub-?)?totals?|gesamt|average|mean|median|count|overall) .*"
    r"|all (?!(?=[^0-9]*[0-9])[a-z0-9_./-]+$).*"
    r"|(?:.* )?(?:(?:sub-?)?totals?|gesamt|ergebnis|totale|totaal|count|average|mean"
    r"|median|summe|summary)(?: (?:for|of|by|per)(?: [^:]{0,40})?)? ?:.*"
    r"|(?:.* )?(?:min|max)(?: (?:for|of|by|per)(?: [^:]{0,40})?)? ?: .*"
    r"|(?=[^:]*: )(?:[^:]* )?(?:(?:sub-?)?totals?|gesamt|ergebnis|totale|totaal|count"
    r"|average|avg|mean|median|minimum|maximum|std|sum|summe|summary)[ :(].*"
    r"|[^:]*(?:ed (?:by|on|at|from)| date| source| note): .*",
    re.DOTALL,
)


@dataclass(frozen=True)
class _Row:
    """A row without a syntax error. end is the offset of its final line break."""

    cells: list[str]
    end: int
    has_quoted_cell: bool

    def count_used_cells(self) -> int:
        """Return the cell count without the empty cells that spreadsheets append."""
        count = len(self.cells)
        while count and not self.cells[count - 1].strip():
            count -= 1
        return count

    def list_missing_columns(self, columns: list[str]) -> list[str]:
        """Return the columns that no cell names."""
        names = set(map(normalize_column_name, self.cells))
        return [column for column in columns if normalize_column_name(column) not in names]


class _Scanner:
    """Splits text into the rows of RFC 4180. A quote inside an unquoted cell is text."""

    def __init__(self, text: str, separator: str) -> None:
        self.text = text
        self.separator = separator
        delimiters = re.escape(separator) + r"\r\n"
        padding = rf"[^{delimiters}!-\U0010ffff]*"
        self._opening_quote = re.compile(rf'{padding}"')
        self._closing_quote = re.compile(rf'"{padding}(?![^{delimiters}])')
        self._delimiter = re.compile(f"[{delimiters}]")

    def find_next_line(self, offset: int) -> int:
        """Return the offset after the first line break from offset on."""
        line_break = _LINE_BREAK.search(self.text, offset)
        return line_break.end() if line_break else len(self.text)

    def find_closing_quote(self, offset: int, limit: int) -> re.Match[str] | None:
        """Match the quote before limit that ends a cell whose text continues at offset."""
        while (offset := self.text.find('"', offset, limit)) >= 0:
            if not self.text.startswith('""', offset):
                return self._closing_quote.match(self.text, offset)
            offset += 2
        return None

    def read_row(self, offset: int, multiline_cell_count: int) -> _Row | None:
        """Return None for a syntax error, or a line break after multiline_cell_count cells."""
        line = self.text[offset : self.find_next_line(offset)].rstrip("\r\n")
        if '"' not in line:
            return _Row(line.split(self.separator), offset + len(line), has_quoted_cell=False)
        cells: list[str] = []
        has_quoted_cell = False
        limit = len(self.text)
        while True:
            if len(cells) == multiline_cell_count:
                limit = self.find_next_line(offset)
            if opening := self._opening_quote.match(self.text, offset):
                closing = self.find_closing_quote(opening.end(), limit)
                if not closing:
                    return None
                cells.append(self.text[opening.end() : closing.start()].replace('""', '"'))
                has_quoted_cell = True
                end = closing.end()
            else:
                delimiter = self._delimiter.search(self.text, offset)
                end = delimiter.start() if delimiter else len(self.text)
                cells.append(self.text[offset:end])
            if not self.text.startswith(self.separator, end):
                return _Row(cells, end, has_quoted_cell)
            offset = end + 1

    def count_cells(self, offset: int, end: int) -> int:
        """Count the cells of the line [offset, end). A quote is text unless that line closes it."""
        cell_count = 0
        while offset <= end:
            opening = self._opening_quote.match(self.text, offset)
            closing = self.find_closing_quote(opening.end(), end) if opening else None
            delimiter = self._delimiter.search(self.text, closing.end() if closing else offset, end)
            offset = delimiter.end() if delimiter else end + 1
            cell_count += 1
        return cell_count

    def find_headers(self, columns: list[str]) -> Iterator[_Row]:
        """Yield the leading rows that name all columns. Every line is tried."""
        offset = row_count = 0
        limit = len(self.text)
        while offset < limit and row_count < _MAX_HEADER_ROW:
            row = self.read_row(offset, _MAX_ROW_LENGTH)
            row_count += not row or row.count_used_cells() > 0
            if (
                row
                and row.end - offset <= _MAX_ROW_LENGTH
                and not row.list_missing_columns(columns)
            ):
                limit = min(limit, row.end)
                yield row
            offset = self.find_next_line(offset)


class _Table:
    """The rows below a header, which alone determines the dialect."""

    def __init__(
        self, scanner: _Scanner, header: _Row, id_name: str, *, trailing_separator: bool
    ) -> None:
        self.header = header
        self._scanner = scanner
        self._starts_with_id = normalize_column_name(header.cells[0]) == id_name
        self._trailing_separator = trailing_separator
        self._cell_counts = range(header.count_used_cells(), len(header.cells) + 1)
        self._has_independent_lines = not header.has_quoted_cell and scanner.separator not in ",;"

    def read_rows(self) -> Iterator[tuple[int, list[str] | str]]:
        """Yield each row's line number, and its cells or the reason why it is invalid."""
        scanner = self._scanner
        offset = scanner.find_next_line(self.header.end)
        line = 1 + len(_LINE_BREAK.findall(scanner.text, 0, offset))
        while offset < len(scanner.text):
            result, end = self._read_row(offset)
            if isinstance(result, str) or "".join(result).strip():
                yield line, result
            line += 1 + len(_LINE_BREAK.findall(scanner.text, offset, end))
            offset = scanner.find_next_line(end)

    def _read_row(self, offset: int) -> tuple[list[str] | str, int]:
        """Return the row's cells or error, and an offset in its last line."""
        scanner = self._scanner
        if not self._has_independent_lines:
            row = scanner.read_row(offset, 2 * len(self.header.cells))
        elif scanner.find_closing_quote(offset, scanner.find_next_line(offset)):
            row = None  # The last line of a quoted cell would have a part of that cell as its id.
        else:
            row = scanner.read_row(offset, 0)
        if row and self._resembles_separate_rows(offset, row.end):
            if len(row.cells) in self._cell_counts or self._has_trailing_separator(row):
                return "it may be one row, or several rows between stray quotes", row.end
            row = None
        if not row:
            return "a quote is unbalanced", offset
        if row.end - offset > _MAX_ROW_LENGTH:
            return f"it has more than {_MAX_ROW_LENGTH} characters", row.end
        if max(map(len, row.cells)) > _MAX_CELL_LENGTH:
            return f"a cell has more than {_MAX_CELL_LENGTH} characters", row.end
        return self._align_cells(row), row.end

    def _align_cells(self, row: _Row) -> list[str] | str:
        """Return the cells of row that correspond to the header's, or why they may not."""
        cells = row.cells
        if self._trailing_separator and self._has_trailing_separator(row):
            cells = cells[:-1]
        used_count = row.count_used_cells()
        if len(cells) not in self._cell_counts and used_count:
            return f"it has {len(cells)} fields and the header has {len(self.header.cells)}"
        # A spreadsheet pads the header to the widest row, whose id may be shifted.
        if used_count > self._cell_counts.start and not self._starts_with_id:
            return f"it has a value in field {used_count}, after the header's last name"
        return cells

    def _has_trailing_separator(self, row: _Row) -> bool:
        return len(row.cells) == len(self.header.cells) + 1 and not row.cells[-1].strip()

    def _resembles_separate_rows(self, offset: int, end: int) -> bool:
        text = self._scanner.text[offset:end]
        if self.header.has_quoted_cell or not ("\n" in text or "\r" in text):
            return False
        counts = []
        for line_break in _LINE_BREAK.finditer(self._scanner.text, offset, end):
            counts.append(self._scanner.count_cells(offset, line_break.start()))
            offset = line_break.end()
        counts.append(self._scanner.count_cells(offset, end))
        return (
            min(counts[0], counts[-1]) >= self._cell_counts.start
            or sum(count in self._cell_counts for count in counts) > 1
        )


def read_patient_rows(
    path: Path,
    columns: list[str],
    separator: str | None,
    errors: list[str],
    *,
    trailing_separator: bool,
) -> Iterator[tuple[str, dict[str, str]]]:
    """Yield each valid row with its normalized id, and append to errors for each other row.

    columns starts with that of the id. If it has no other, a row has all of the header's columns.
    """
    scanner, header = _find_header(path, columns, separator or _SEPARATORS)
    id_name = normalize_column_name(columns[0])
    table = _Table(scanner, header, id_name, trailing_separator=trailing_separator)
    names = [normalize_column_name(name) for name in header.cells]
    id_index = names.index(id_name)
    if len(columns) == 1 and any(map(_TITLE_CAPTION.fullmatch, names[:id_index])):
        # If it is the header, a search below it would depend on the patients' cells.
        raise ValueError(
            f"the first row of {path} that names {columns[0]!r} may be a title such as 'Sorted by';"
            " delete that row, or pass columns"
        )
    indices = _index_columns(path, header, columns)
    header_id = normalize_id(table.header.cells[id_index])
    for line, result in table.read_rows():
        if isinstance(result, str):
            errors.append(f"line {line}: {result}")
        elif _is_header(result, names, id_index):
            if _list_names(result) != _list_names(table.header.cells):
                errors.append(
                    f"line {line}: the header is repeated with other names or in another order,"
                    " but the rows below it are read by the first header"
                )
        elif _is_summary(result, id_index):
            errors.append(f"line {line}: a row of totals")
        elif not (patient_id := normalize_id(result[id_index])):
            errors.append(f"line {line}: the patient id is missing, or rounded as in 1.23E+11")
        elif _CAPTION_ID.fullmatch(patient_id):
            errors.append(f"line {line}: the patient id is a caption of totals, or a note")
        elif patient_id != header_id:
            yield (
                patient_id,
                {column: result[index] for column, index in indices if index < len(result)},
            )


def _find_header(path: Path, columns: list[str], separators: str) -> tuple[_Scanner, _Row]:
    """Return the row that ends first among those that name all columns, and its scanner."""
    text = _read_text(path)
    scanners = [_Scanner(text, separator) for separator in separators]
    if headers := [(scanner, row) for scanner in scanners for row in scanner.find_headers(columns)]:
        return min(headers, key=lambda header: header[1].end)
    expected = f"header with all of {columns}" if len(columns) > 1 else f"column {columns[0]!r}"
    raise ValueError(
        f"{path}, split at {separators!r}, has no {expected} in its first {_MAX_HEADER_ROW} rows"
    )


def _index_columns(path: Path, header: _Row, columns: list[str]) -> list[tuple[str, int]]:
    """Return the key and the cell index of each column that read_patient_rows yields."""
    names = [normalize_column_name(name) for name in header.cells]
    duplicates = [column for column in columns if names.count(normalize_column_name(column)) > 1]
    if len(columns) == 1:
        counts = Counter(filter(str.strip, header.cells))
        duplicates += [column for column, count in counts.items() if count > 1]
    if duplicates:
        raise ValueError(
            f"the header of {path} has the column {duplicates[0]!r} twice;"
            " rename one, or pass columns without it if it is unused"
        )
    if len(columns) == 1:
        return [(column, index) for index, column in enumerate(header.cells)]
    return [(column, names.index(normalize_column_name(column))) for column in columns]


def _read_text(path: Path) -> str:
    """Decode path by its byte order mark, or as UTF-8. Python's decoders drop no delimiter."""
    data = path.read_bytes()
    encodings = (name for name in _ENCODINGS if data.startswith("\ufeff".encode(name)))
    return data.decode(next(encodings, "utf-8"), errors="replace").removeprefix("\ufeff")


def _list_names(cells: list[str]) -> list[str]:
    """Return the normalized cells, without the empty ones at the end."""
    names = [normalize_column_name(cell.replace('"', "")) for cell in cells]
    while names and not names[-1]:
        names.pop()
    return names


def _is_header(cells: list[str], names: list[str], id_index: int) -> bool:
    """Return whether the id is a column's name, and some cell is the name of the id's column."""
    id_names = _list_names([cells[id_index]])
    return bool(id_names) and id_names[0] in names and names[id_index] in _list_names(cells)


def _is_summary(cells: list[str], id_index: int) -> bool:
    """Return whether the id is a caption of totals, or one starts a row without other words."""
    first_index = next(index for index, cell in enumerate(cells) if cell.strip())
    caption = cells[first_index].strip()
    if first_index == id_index and _TOTALS_CAPTION.fullmatch(caption):
        return True
    if _AMBIGUOUS_CAPTION.fullmatch(caption) and all(map(str.strip, cells)):
        return False
    pattern = _SUMMARY_CAPTION if first_index == id_index else _TOTALS_CAPTION
    return bool(pattern.fullmatch(caption)) and all(
        _SUMMARY_CAPTION.fullmatch(cell.strip())
        or not any(map(str.isalpha, normalize_id(cell) or ""))
        for cell in cells
    )
