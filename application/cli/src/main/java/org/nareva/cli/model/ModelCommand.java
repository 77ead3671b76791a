package org.nareva.cli.model;

import picocli.CommandLine.Command;

@Command(
    name = "model",
    description = "Download, score with, fine-tune or publish a model.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      GetModelCommand.class,
      EvaluateCommand.class,
      ModelReportCommand.class,
      PredictCommand.class,
      PublishCommand.Publish.class,
      PublishCommand.Republish.class,
      PublishCommand.Approve.class,
      FinetuneCommand.class,
      RecalibrateCommand.class,
      RecalibrateScoresCommand.class,
      ExportCommand.class,
      DeclareModelCommand.class
    })
public final class ModelCommand {
  private ModelCommand() {}
}
