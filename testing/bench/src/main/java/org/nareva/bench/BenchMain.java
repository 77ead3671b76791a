package org.nareva.bench;

import org.nareva.cli.Main;
import org.nareva.cli.common.HelpOption;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The entry point that {@code bin/nareva} selects for {@code bench} and {@code demo}. */
@Command(
    name = "nareva",
    subcommands = {BenchCommand.class, DemoCommand.class})
public final class BenchMain {
  @Mixin HelpOption help = new HelpOption();

  private BenchMain() {}

  public static void main(String[] arguments) {
    Main.executeAndExit(createCommandLine(), arguments);
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new BenchMain());
  }
}
