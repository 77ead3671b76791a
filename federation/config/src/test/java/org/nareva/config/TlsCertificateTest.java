package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsCertificateTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  private final Identity identity = Identity.generate("north-site-0");

  @Test
  void credentialsAreReusedForADay() {
    PrivateKeyEntry first = identity.getTlsCredentials(NOW);

    assertThat(identity.getTlsCredentials(NOW.plus(Duration.ofHours(23)))).isSameAs(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1, 3650, -3650})
  void keyAndCertificateAreRenewedAfterTheClockHasMoved(int dayCount) throws Exception {
    PrivateKeyEntry first = identity.getTlsCredentials(NOW);
    Instant later = NOW.plus(Duration.ofDays(dayCount));

    PrivateKeyEntry renewed = identity.getTlsCredentials(later);

    assertThat(renewed.getPrivateKey()).isNotEqualTo(first.getPrivateKey());
    assertThat(TlsCertificate.verify(renewed.getCertificate().getEncoded()))
        .isEqualTo(
            new TlsCertificate(
                identity.getPublicSigningKey(),
                later.minus(Duration.ofDays(90)),
                later.plus(Duration.ofDays(90))));
  }

  @Test
  void certificateCannotNameAnotherSigningKey() throws Exception {
    byte[] encoded = identity.getTlsCredentials(NOW).getCertificate().getEncoded();
    int offset = Bytes.indexOf(encoded, identity.getPublicSigningKey().toByteArray());
    Identity.generate("national-0").getPublicSigningKey().copyTo(encoded, offset);

    assertThatThrownBy(() -> TlsCertificate.verify(encoded))
        .hasMessageContaining("no signing key has issued");
  }

  @Test
  void everyChangeOfTheSignedBytesIsRefusedAlthoughTheOriginalIsCached() throws Exception {
    byte[] encoded = identity.getTlsCredentials(NOW).getCertificate().getEncoded();
    var _ = TlsCertificate.verify(encoded);
    byte[] signedBytes = TlsCertificate.parseX509(encoded).getTBSCertificate();
    int offset = Bytes.indexOf(encoded, signedBytes);

    for (int bitIndex = 0; bitIndex < 8 * signedBytes.length; bitIndex++) {
      byte[] changed = encoded.clone();
      changed[offset + bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      assertThatThrownBy(() -> TlsCertificate.verify(changed))
          .as("bit %d", bitIndex)
          .isInstanceOf(CertificateException.class);
    }
  }
}
