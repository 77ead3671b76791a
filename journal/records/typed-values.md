# Parquet and JDBC values became other values

Model testers found these with `predict` and `records import`. Each exited with 0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 200 ids of 18 digits were 7 patients | A rounded float was printed as plain digits | From 2^53, or 2^24 for a float, the text has an exponent. `RoundedNumbers` refuses it as an id or a code, also from CSV. |
| A stay of 3 days had a risk of 0.99999 | Arrow and Spark store a duration as a plain integer, and name its type only in the footer | `ParquetField` reads both schemas. `duration_unit` converts a duration from any source. |
| A struct was the category `PqStruct{code=icu}`, and a pandas period an ordinal | Any object was printed | `FieldType` states what is unreadable. |
| Midnight in Berlin was the previous day | Parquet stores UTC | Arrow's time zone applies. |
| A site ran out of heap on 300 unused columns | No projection, and batches of at least 16,384 rows | A projection, and Hardwood 1.1.0, which sizes batches by bytes, without its read-ahead threads |
| `jdbc:sqlite:` always failed | Its driver cannot become read-only once it is open | It opens read-only. |
| An error quoted an Oracle URL's password | The pattern lacked `user/password@` | It has it. |

Guessing days for a duration was rejected, since a federation may count hours. Spark's schema was implemented from its documented type names; no file that Spark wrote was read.

Tests: `CellTypesTest` and `PostgresImportTest`. The heap is tested only by the regression case `formats/8`.

The cost: two more jars, `arrow-format` and `flatbuffers-java`. A column of PostgreSQL's `money` needs a cast.
