"""Column names and patient ids, normalized as the Java classes CellText and PatientGrouper do."""

import re
import unicodedata

_MAX_ID_LENGTH = 2**16
_WRAPPED_TEXT = re.compile(r"""="([^"]*)"|'([^']*)""")
_CODE_WITH_DECIMAL_COMMA = re.compile(r"[0-9]+,[0-9]{1,2}")
_WHOLE_NUMBER = re.compile(r"([0-9]+)(?:\.0+)?")
# A placeholder, a missing value, a spreadsheet's error, or a number that a spreadsheet has rounded.
_INVALID_ID = re.compile(
    r"[\W_]*|n/?a|none|<na>|nan|null|\\n"
    r"|#(?:n/[abd]|nv|¡?(?:[^\W\d_]|[/0]){3,12}[!?])"
    r"|[0-9](?:[.,][0-9]+)?e\+[0-9]+"
)


def normalize_column_name(name: str) -> str:
    """Return name without case, spaces, hyphens and underscores."""
    return re.sub(r"[ _-]+", "", _normalize_spacing(name).lower())


def normalize_id(cell: str) -> str | None:
    """Return the canonical spelling of a patient id, or None if cell holds no valid id."""
    if len(cell) > _MAX_ID_LENGTH or "\ufffd" in cell:
        return None
    text = _normalize_spacing(cell)
    if wrapped := _WRAPPED_TEXT.fullmatch(text):
        text = _normalize_spacing(wrapped[1] or wrapped[2] or "")
    text = text.lower().removesuffix(".")
    if _CODE_WITH_DECIMAL_COMMA.fullmatch(text):
        text = text.replace(",", ".")
    if number := _WHOLE_NUMBER.fullmatch(text):
        return number[1].lstrip("0") or "0"
    return None if _INVALID_ID.fullmatch(text) else text


def _normalize_spacing(text: str) -> str:
    """Apply NFKC, and collapse and strip spaces, control characters and format characters."""
    characters = (
        " " if unicodedata.category(character) in {"Cc", "Cf"} else character
        for character in unicodedata.normalize("NFKC", text)
    )
    return re.sub(" +", " ", "".join(characters)).strip()
