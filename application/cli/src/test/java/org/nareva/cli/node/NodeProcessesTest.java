package org.nareva.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodeProcessesTest {
  /** Like a process in an uninterruptible system call, such as an fsync on a hung disk. */
  private static final class UninterruptibleProcess extends Process {
    int signalCount;

    @Override
    public void destroy() {
      signalCount++;
    }

    @Override
    public int exitValue() {
      throw new IllegalThreadStateException("the process has not exited");
    }

    @Override
    public int waitFor() throws InterruptedException {
      Thread.sleep(Long.MAX_VALUE);
      return exitValue();
    }

    @Override
    public OutputStream getOutputStream() {
      return OutputStream.nullOutputStream();
    }

    @Override
    public InputStream getInputStream() {
      return InputStream.nullInputStream();
    }

    @Override
    public InputStream getErrorStream() {
      return InputStream.nullInputStream();
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stopReturnsEvenIfAProcessOutlastsSigkill() {
    var process = new UninterruptibleProcess();

    assertThat(NodeProcesses.stopProcesses(List.of(process), Duration.ofMillis(50)))
        .containsExactly(process);
    assertThat(process.signalCount).isEqualTo(2);
  }
}
