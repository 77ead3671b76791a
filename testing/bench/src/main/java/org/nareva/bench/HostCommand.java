package org.nareva.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.host.HostServer;
import org.nareva.bench.host.RunStorage;
import org.nareva.config.Address;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "host", description = "Run this machine's part of benchmarks, until stopped.")
@SuppressWarnings("NullAway.Init")
final class HostCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      defaultValue = Address.LOOPBACK_HOST,
      converter = HostOptions.AddressConverter.class,
      description = "Listen here; nodes use the same HOST. Default: 127.0.0.1:7700.")
  private Address listenAddress;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      required = true,
      description = "Holds the token that the runner must present.")
  private Path tokenFile;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      required = true,
      description = "Keep configuration, history and logs here.")
  private Path workDirectory;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keep the nodes' data here. Default: the work directory.")
  private @Nullable Path dataDirectory;

  @Override
  public Integer call() throws InterruptedException {
    try {
      String token = HostOptions.readToken(spec, tokenFile);
      Path workPath = workDirectory.toAbsolutePath();
      Path dataPath = dataDirectory == null ? workPath : dataDirectory.toAbsolutePath();
      DurableFiles.createDirectories(workPath);
      DurableFiles.createDirectories(dataPath);
      var storage = new RunStorage.Standalone(workPath, dataPath);
      try (var server =
          new HostServer(listenAddress.host(), listenAddress.port(), token, storage)) {
        spec.commandLine().getOut().println("listening on " + server.getAddress());
        new CountDownLatch(1).await();
      }
      return 0;
    } catch (IOException e) {
      spec.commandLine().getErr().println("cannot serve on " + listenAddress + ": " + e);
      return 1;
    }
  }
}
