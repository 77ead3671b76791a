package org.nareva.cli.records;

import picocli.CommandLine.Command;

@Command(
    name = "records",
    description = "Import a site's records from a file or a database.",
    subcommands = ImportCommand.class)
public final class RecordsCommand {}
