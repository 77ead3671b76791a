package org.nareva.aggregator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.Base64;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.readers.ReaderAccess;
import org.nareva.aggregator.readers.ReaderAccess.Decision;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderScope;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves saved versions, the dashboard and the metrics over HTTP.
 *
 * <p>A request waits for its content on a virtual thread. A few platform threads then send it
 * without blocking, so a slow reader holds no thread, and many fast ones take only those threads.
 */
public final class ReadApi implements AutoCloseable {
  static final int MAX_CONNECTIONS = 2048;

  /** A request can outlive its connection. */
  private static final int MAX_WAITING_REQUESTS = 2 * MAX_CONNECTIONS;

  private static final int MAX_THREADS = 7;
  private static final int MIN_THREADS = 2;

  /** The dashboard shows a version's evaluation, which holds no weights. */
  private static final Pattern EVALUATION_PATH =
      Pattern.compile("/v1/(tasks/[^/]+/)?models/[^/]+/evaluation");

  private final ReaderAccess access;
  private final Supplier<Optional<String>> metrics;
  private final VersionRoutes versions;
  private final @Nullable Dashboard dashboard;
  private final Semaphore requestPermits = new Semaphore(MAX_WAITING_REQUESTS);
  private final Server server;

  private ReadApi(
      NodeConfig node,
      ReaderAccess access,
      VersionRoutes versions,
      @Nullable Dashboard dashboard,
      Supplier<Optional<String>> metrics) {
    this.access = access;
    this.metrics = metrics;
    this.versions = versions;
    this.dashboard = dashboard;

    QueuedThreadPool threads = new QueuedThreadPool(MAX_THREADS, MIN_THREADS);
    threads.setReservedThreads(0);
    server = new Server(threads);
    server.addConnector(
        Connectors.create(server, node.getHttp(), node.findHttpsCredentials().orElse(null)));
    server.setErrorHandler(ReadApi::sendServerError);
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            // The wait for the content has its own timeouts.
            request.addIdleTimeoutListener(_ -> false);
            Thread.startVirtualThread(() -> serveRequest(request, response, callback));
            return true;
          }
        });
  }

  /**
   * Starts the server, which also serves and closes {@code dashboard}.
   *
   * @param metrics returns the Prometheus text, if the process collects metrics
   */
  public static ReadApi start(
      NodeConfig config,
      ReaderAccess access,
      VersionSource source,
      FileSource files,
      @Nullable Dashboard dashboard,
      Supplier<Optional<String>> metrics)
      throws IOException {
    ReadApi api =
        new ReadApi(config, access, new VersionRoutes(config, source, files), dashboard, metrics);
    try {
      api.server.start();
    } catch (Exception e) {
      api.close();
      throw new IOException(
          "cannot serve HTTP at "
              + config.getHttp().listen()
              + ": "
              + Throwables.getRootCause(e).getMessage(),
          e);
    }
    return api;
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
    versions.close();
    if (dashboard != null) {
      dashboard.close();
    }
  }

  private void serveRequest(Request request, Response response, Callback callback) {
    try {
      Reply reply = prepareReply(request, response);
      server.getThreadPool().execute(() -> reply.send(request, response, callback));
    } catch (InterruptedException | RuntimeException e) {
      callback.failed(e);
    }
  }

  private Reply prepareReply(Request request, Response response) throws InterruptedException {
    if (!requestPermits.tryAcquire()) {
      return createRefusalReply(
          Reason.BUSY, MAX_WAITING_REQUESTS + " requests are waiting", response);
    }
    try {
      return routeRequest(request, response);
    } catch (RefusedException e) {
      return createRefusalReply(e.getReason(), e.getRefusal().getDetail(), response);
    } catch (IOException e) {
      return createRefusalReply(Reason.STORAGE_FAILURE, "" + e.getMessage(), response);
    } finally {
      requestPermits.release();
    }
  }

  private Reply routeRequest(Request request, Response response)
      throws IOException, InterruptedException {
    String path = Request.getPathInContext(request);
    boolean isApi = path.startsWith("/v1/");
    HttpFields.Mutable headers = response.getHeaders();
    Set<ReaderScope> scopes =
        EVALUATION_PATH.matcher(path).matches()
            ? EnumSet.allOf(ReaderScope.class)
            : EnumSet.of(isApi ? ReaderScope.MODELS : ReaderScope.STATUS);
    Decision decision = access.decideRequest(readToken(request), scopes);
    if (decision != Decision.ALLOWED) {
      headers.put(
          HttpHeader.WWW_AUTHENTICATE,
          isApi ? "Bearer" : "Basic realm=\"nareva\", charset=\"UTF-8\"");
      boolean lacksScope = decision == Decision.MISSING_SCOPE;
      // A browser asks for another password only after a 401.
      response.setStatus(
          lacksScope && isApi ? HttpStatus.FORBIDDEN_403 : HttpStatus.UNAUTHORIZED_401);
      return createErrorReply(
          Reason.UNAUTHORIZED,
          lacksScope
              ? "this reader lacks the scope " + scopes.iterator().next()
              : "send \"Authorization: Bearer TOKEN\" with the token of a reader that is not revoked",
          response);
    }
    if (!HttpMethod.GET.is(request.getMethod()) && !HttpMethod.HEAD.is(request.getMethod())) {
      throw new RefusedException(Reason.NOT_FOUND, "the method must be GET or HEAD");
    }
    if (path.equals("/metrics")) {
      return getMetrics(headers);
    }
    return isApi || dashboard == null
        ? versions.getReply(request, headers)
        : dashboard.getReply(request, headers);
  }

  private Reply getMetrics(HttpFields.Mutable headers) {
    headers.put(HttpHeader.CACHE_CONTROL, "no-store");
    String text =
        metrics
            .get()
            .orElseThrow(
                () ->
                    new RefusedException(Reason.NOT_FOUND, "this replica runs without --metrics"));
    return Reply.ofBytes("text/plain; version=0.0.4; charset=utf-8", text.getBytes(UTF_8));
  }

  /** Returns the bearer token, or the password that a browser sends with any user name. */
  private static String readToken(Request request) {
    String header = String.valueOf(request.getHeaders().get(HttpHeader.AUTHORIZATION));
    // The scheme is case-insensitive.
    String lowerCaseHeader = Ascii.toLowerCase(header);
    if (lowerCaseHeader.startsWith("basic ")) {
      try {
        String pair =
            new String(Base64.getDecoder().decode(header.substring("Basic ".length())), UTF_8);
        return pair.substring(pair.indexOf(':') + 1);
      } catch (IllegalArgumentException _) {
        return "";
      }
    }
    return lowerCaseHeader.startsWith("bearer ") ? header.substring("Bearer ".length()) : "";
  }

  private static Reply createRefusalReply(Reason reason, String detail, Response response) {
    response.setStatus(
        switch (reason) {
          case MALFORMED -> HttpStatus.BAD_REQUEST_400;
          case UNAUTHORIZED -> HttpStatus.UNAUTHORIZED_401;
          case POLICY_VIOLATION -> HttpStatus.FORBIDDEN_403;
          case NOT_FOUND -> HttpStatus.NOT_FOUND_404;
          default -> HttpStatus.SERVICE_UNAVAILABLE_503;
        });
    return createErrorReply(reason, detail, response);
  }

  /** Gives Jetty's own errors the API's format. An internal error is a file that cannot be read. */
  private static boolean sendServerError(Request request, Response response, Callback callback) {
    int status = response.getStatus();
    if (HttpStatus.hasNoBody(status)) {
      callback.succeeded();
      return true;
    }
    Reply reply =
        status == HttpStatus.INTERNAL_SERVER_ERROR_500
            ? createRefusalReply(Reason.STORAGE_FAILURE, "the content could not be read", response)
            : createErrorReply(Reason.MALFORMED, HttpStatus.getMessage(status), response);
    reply.send(request, response, callback);
    return true;
  }

  private static Reply createErrorReply(Reason reason, String detail, Response response) {
    response.getHeaders().put(HttpHeader.CACHE_CONTROL, "no-store");
    JsonMapper mapper = JsonMapper.shared();
    return Reply.ofBytes(
        Reply.JSON,
        mapper.writeValueAsBytes(
            mapper.createObjectNode().put("reason", reason.name()).put("detail", detail)));
  }
}
