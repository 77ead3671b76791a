package org.nareva.cli.common;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ReadEndpoints;
import org.nareva.client.ReaderTls;
import picocli.CommandLine.Option;

/** The arguments of a command that calls the HTTP read API without a node's identity. */
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class ReadApiOptions {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Option(
      names = "--url",
      paramLabel = "URL",
      required = true,
      description = "A replica's read API, such as http://127.0.0.1:7402. Repeat for fallbacks.")
  List<String> urls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Holds the token of a reader with the scope models.")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description = "PEM certificates to trust for HTTPS. Default: those of the JDK.")
  @Nullable Path certificateFile;

  public ReadEndpoints openEndpoints() throws IOException {
    return new ReadEndpoints(
        urls.stream().map(ReadApiOptions::parseBaseUrl).toList(),
        TIMEOUT,
        tokenFile == null ? null : readToken(tokenFile),
        certificateFile == null ? null : createTlsContext(certificateFile));
  }

  /** Also accepts the URL of a version, which {@code up} prints. */
  private static URI parseBaseUrl(String text) {
    if (text.matches("(?i)https?://.+")) {
      URI url = URI.create(text.replaceFirst("/v1/models(/.*)?$", "/"));
      if (url.getHost() != null) {
        return url;
      }
    }
    throw new IllegalArgumentException("--url must be http://HOST:PORT or https://HOST:PORT");
  }

  /** The HTTP client would quote an invalid token in its error message. */
  public static String readToken(Path file) throws IOException {
    String token = Files.readString(file).replace("\uFEFF", "").strip();
    if (!token.matches("\\p{Print}+")) {
      throw new IllegalArgumentException(file + ": expected one line of printable ASCII");
    }
    return token;
  }

  private static SSLContext createTlsContext(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return ReaderTls.createContext(
          CertificateFactory.getInstance("X.509").generateCertificates(input));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(file + ": expected PEM certificates", e);
    }
  }
}
