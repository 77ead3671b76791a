package org.nareva.cli.records;

import picocli.CommandLine.Command;

@Command(
    name = "records",
    description =
        "Import a site's records from a file or a database, or derive them from OMOP or FHIR.",
    subcommands = {ImportCommand.class, NormalizeCommand.class, DeriveCommand.class})
public final class RecordsCommand {}
