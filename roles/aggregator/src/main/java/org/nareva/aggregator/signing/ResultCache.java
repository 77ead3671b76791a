package org.nareva.aggregator.signing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.nareva.storage.TaskFailures;

/** Recent results of an I/O task. Concurrent callers share one run, and no failure is cached. */
public final class ResultCache<K, V> {
  private final Cache<K, V> results;

  public ResultCache(int maxResultCount) {
    results = CacheBuilder.newBuilder().maximumSize(maxResultCount).build();
  }

  public V getOrCompute(K key, Callable<V> task) throws IOException {
    try {
      return results.get(key, task);
    } catch (ExecutionException | UncheckedExecutionException e) {
      throw TaskFailures.unwrapCause(new ExecutionException(e.getCause()));
    }
  }

  public void removeResult(K key, V result) {
    results.asMap().remove(key, result);
  }
}
