package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.NodePlan.Endpoint;

class AddressTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "my_host",
        "db.my_site.org",
        "-a.org",
        "a-.org",
        "a..org",
        ".org",
        "10.0.0.256",
        "10.1",
        "7400",
        "a.1org",
        "0.0.0.0",
        "::",
        "224.0.0.1",
        "255.255.255.255",
        "fe80::1",
        "::1%lo",
        "a-label-that-has-sixty-four-characters-and-so-one-above-its-limit.org"
      })
  void hostThatNoPeerCanDialIsReadButNotProvisioned(String host) {
    Address address = Address.parse(new Address(host, 7400).toString());

    assertThatThrownBy(() -> new Endpoint(address))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("\"" + host + "\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "localhost",
        "Agg-1.Example.ORG",
        "example.org.",
        "3f2a9c",
        "xn--bcher-kva.example",
        "10.0.0.1",
        "::1",
        "2001:db8::1"
      })
  void ordinaryHostIsProvisionedWithAWildcardListenAddress(String host) {
    var endpoint = new Endpoint(new Address(host, 7400), new Address("0.0.0.0", 7400));

    assertThat(endpoint.rosterAddress().host()).isEqualTo(host);
  }
}
