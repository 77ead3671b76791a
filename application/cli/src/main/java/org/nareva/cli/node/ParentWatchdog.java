package org.nareva.cli.node;

import java.io.IOException;
import java.io.OutputStream;

/** Ends a child process when its parent does, even if the parent gets SIGKILL. */
public final class ParentWatchdog {

  private ParentWatchdog() {}

  /** Exits at the end of standard input, which must be a pipe that the parent keeps open. */
  public static void start() {
    Thread.ofPlatform().daemon().name("parent-watchdog").start(ParentWatchdog::exitAtEndOfInput);
  }

  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // A broken pipe also means that the parent has ended.
    }
    ProcessExit.startExit(0);
  }
}
