package org.nareva.records;

/** What a source's schema states about one field, whatever its rows hold. */
enum FieldType {
  /** Text, whose numbers have the table's notation. */
  TEXT(""),
  /** A number, a Boolean or a time. A fraction has a decimal point. */
  VALUE(""),
  /** In the notation of ISO 8601. */
  DURATION(""),
  /** Its items, separated by spaces. */
  LIST(""),
  NESTED("it holds structs or maps; export the value, or a list of the codes, as its own column"),
  EXTENSION(
      "its type, such as a pandas period or money, has no unambiguous text; export it as text or"
          + " as a number");

  /** Empty if the field is readable. */
  final String error;

  FieldType(String error) {
    this.error = error;
  }

  /** A source gives an empty cell for a field that is not readable. */
  boolean isReadable() {
    return error.isEmpty();
  }

  /** Returns the type of a list of this type's values. */
  FieldType toList() {
    return this == DURATION ? EXTENSION : isReadable() ? LIST : this;
  }
}
