package org.nareva.bench.control;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking calls at once, each on a virtual thread. */
public final class Parallel {
  public interface Call<T, R> {
    R apply(T item) throws IOException, InterruptedException;
  }

  private Parallel() {}

  /** Returns the results in order, or throws the first failure in that order. */
  public static <T, R> List<R> mapAll(Collection<T> items, Call<T, R> call)
      throws IOException, InterruptedException {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<R>> futures =
          items.stream().map(item -> threads.submit(() -> call.apply(item))).toList();
      List<R> results = new ArrayList<>();
      for (Future<R> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case IOException cause -> cause;
        case RuntimeException cause -> throw cause;
        case null, default -> new IOException(e);
      };
    } finally {
      threads.shutdownNow();
    }
  }
}
