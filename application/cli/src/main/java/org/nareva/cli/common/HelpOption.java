package org.nareva.cli.common;

import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The help option of a top-level command, which its subcommands inherit. */
public final class HelpOption {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;
}
