package org.nareva.bench.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/**
 * JSON Lines over a child's standard input and output. A pipe needs no port or credential, and the
 * kernel closes it when either process dies.
 */
public final class ControlChannel {
  /** Separates messages from what the JVM itself may print on standard output. */
  private static final String PREFIX = "control ";

  private final BufferedReader reader;
  private final PrintStream writer;

  public ControlChannel(InputStream input, OutputStream output) {
    reader = new BufferedReader(new InputStreamReader(input, UTF_8));
    writer = new PrintStream(output, false, UTF_8);
  }

  /** Sends {@code message}, or discards it if the peer has exited. Thread-safe. */
  public synchronized void send(Record message) {
    writer.println(PREFIX + JsonMapper.shared().writeValueAsString(message));
    writer.flush();
  }

  /** Passes each message to {@code handler} and returns once the peer has exited. */
  public <T extends Record> void receiveAll(Class<T> type, Consumer<T> handler) throws IOException {
    for (var message = receive(type); message.isPresent(); message = receive(type)) {
      handler.accept(message.get());
    }
  }

  /** Returns the next message, or empty once the peer has exited. */
  public <T extends Record> Optional<T> receive(Class<T> type) throws IOException {
    for (String line; (line = reader.readLine()) != null; ) {
      if (line.startsWith(PREFIX) && line.endsWith("}")) {
        return Optional.of(JsonMapper.shared().readValue(line.substring(PREFIX.length()), type));
      }
    }
    return Optional.empty();
  }
}
