package org.nareva.transport;

import java.net.Socket;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/**
 * Presents the current certificate in each handshake. An alias names one key with its chain, so a
 * handshake during a renewal never combines one's certificate with the other's key.
 */
final class RenewableKeyManager extends X509ExtendedKeyManager {
  private final Supplier<PrivateKeyEntry> currentEntry;

  /** An alias is an index of this list, which grows by one at each renewal. */
  private final List<PrivateKeyEntry> entries = new ArrayList<>();

  RenewableKeyManager(Supplier<PrivateKeyEntry> currentEntry) {
    this.currentEntry = currentEntry;
  }

  private synchronized String chooseAlias() {
    PrivateKeyEntry entry = currentEntry.get();
    if (entries.isEmpty()
        || !Arrays.equals(entries.getLast().getCertificateChain(), entry.getCertificateChain())) {
      entries.add(entry);
    }
    return Integer.toString(entries.size() - 1);
  }

  private synchronized PrivateKeyEntry getEntry(String alias) {
    return entries.get(Integer.parseInt(alias));
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return (X509Certificate[]) getEntry(alias).getCertificateChain();
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return getEntry(alias).getPrivateKey();
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {chooseAlias()};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {chooseAlias()};
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return chooseAlias();
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return chooseAlias();
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return chooseAlias();
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return chooseAlias();
  }
}
