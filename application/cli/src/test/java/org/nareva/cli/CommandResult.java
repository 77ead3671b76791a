package org.nareva.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The outcome of a command that ran in the test's process. */
public record CommandResult(int status, String out, String err) {
  public static CommandResult runCommand(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status =
        Main.createCommandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(status, out.toString(), err.toString());
  }

  public JsonNode parseJson() {
    return new JsonMapper().readTree(out);
  }
}
