package org.nareva.transport;

import java.net.Socket;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/**
 * Presents the current certificate in each handshake. An alias names one key with its chain, so a
 * handshake during a renewal never combines one's certificate with the other's key.
 */
final class RenewableKeyManager extends X509ExtendedKeyManager {
  private static final int RETAINED_ENTRY_COUNT = 8;

  private final Supplier<PrivateKeyEntry> currentEntry;

  /** An alias is the number of its entry. Handshakes in progress may use earlier ones. */
  private final NavigableMap<Integer, PrivateKeyEntry> entries = new TreeMap<>();

  RenewableKeyManager(Supplier<PrivateKeyEntry> currentEntry) {
    this.currentEntry = currentEntry;
  }

  private synchronized String chooseAlias() {
    PrivateKeyEntry entry = currentEntry.get();
    Map.Entry<Integer, PrivateKeyEntry> last = entries.lastEntry();
    if (last == null || !last.getValue().equals(entry)) {
      int number = last == null ? 0 : last.getKey() + 1;
      entries.put(number, entry);
      entries.remove(number - RETAINED_ENTRY_COUNT);
    }
    return entries.lastKey().toString();
  }

  private synchronized PrivateKeyEntry getEntry(String alias) {
    return Objects.requireNonNull(entries.get(Integer.valueOf(alias)), alias);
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
