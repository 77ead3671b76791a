package org.nareva.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.HttpConnectProxiedSocketAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.Address;

/** Only selects a route; no test here resolves a target or opens a connection. */
class ProxySettingsTest {
  private static InetSocketAddress createTarget(String host) {
    return InetSocketAddress.createUnresolved(host, 7400);
  }

  @ParameterizedTest
  @CsvSource({
    "a.example, true",
    "inner.example, false",
    "A.Inner.Example, false",
    "notinner.example, true",
    "localhost, false",
    "127.0.0.1, false",
    "[::1], false"
  })
  void bypassesProxyForLoopbackAndNoProxy(String host, boolean expectedProxied) throws IOException {
    ProxySettings settings =
        ProxySettings.parse(Map.of("https_proxy", "127.0.0.1:1", "NO_PROXY", "x, .inner.example"));

    assertThat(settings.proxyFor(createTarget(host)) != null).isEqualTo(expectedProxied);
  }

  @Test
  void decodesCredentials() throws IOException {
    var route =
        (HttpConnectProxiedSocketAddress)
            ProxySettings.parse(Map.of("HTTPS_PROXY", "http://ann:p%40ss:word@127.0.0.1:1/"))
                .proxyFor(createTarget("a.example"));

    assertThat(route.getProxyAddress()).isEqualTo(Address.createLoopback(1).toSocketAddress());
    assertThat(route.getUsername()).isEqualTo("ann");
    assertThat(route.getPassword()).isEqualTo("p@ss:word");
  }

  @Test
  void omitsPasswordFromError() {
    assertThatThrownBy(() -> ProxySettings.parse(Map.of("HTTPS_PROXY", "http://ann:se cret@h")))
        .hasMessageContaining("HTTPS_PROXY")
        .hasMessageNotContaining("cret")
        .hasNoCause();
  }
}
