# A malformed `tablespace_map` crashed the import

Found by an independent test of the PostgreSQL connectors, by a model. Fixed.

## How it showed

A file that started with 200,000 digits ended `database create` with SIGSEGV.

## Cause

`std::regex` recurses for each character of `[0-9]+`.

## Fix

The file is parsed line by line. The patterns for `backup_label` have bounded repetitions.

## Tests

`tests/oracle/test_import_input.py`: `test_import_refuses_tablespace_map_with_a_long_number`.

## Cost

None.
