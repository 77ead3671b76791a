package org.nareva.config;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Requests and PKCS #8 private keys in PEM files of mode 0600. */
final class PemFiles {

  private static final String PRIVATE_KEY_LABEL = "PRIVATE KEY";

  interface Decoder<T> {
    T decode(byte[] der) throws GeneralSecurityException, IOException;
  }

  private PemFiles() {}

  static String readText(Path file) {
    return new String(ConfigFiles.read(file), StandardCharsets.US_ASCII);
  }

  /** Returns whether {@code file} has a PEM block of {@code type}. */
  static boolean hasBlock(Path file, String type) {
    return readText(file).contains("-----BEGIN " + type + "-----");
  }

  static <T> T read(Path file, Decoder<T> decoder) {
    String text = readText(file);
    try (PemReader reader = new PemReader(new StringReader(text))) {
      PemObject object = reader.readPemObject();
      if (object == null) {
        throw new IOException("no PEM block");
      }
      return decoder.decode(object.getContent());
    } catch (IOException
        | GeneralSecurityException
        | IllegalArgumentException
        | DecoderException e) {
      throw new ConfigException(file + ": invalid PEM content; restore the file from a backup", e);
    }
  }

  static Ed25519PrivateKeyParameters readSigningKey(Path file) {
    return read(
        file,
        der ->
            new Ed25519PrivateKeyParameters(
                ASN1OctetString.getInstance(PrivateKeyInfo.getInstance(der).parsePrivateKey())
                    .getOctets()));
  }

  static void writeSigningKey(Path file, Ed25519PrivateKeyParameters key) throws IOException {
    ConfigFiles.createPrivate(file, encodeSigningKey(key));
  }

  static String encodeSigningKey(Ed25519PrivateKeyParameters key) throws IOException {
    return encodeBlock(
        new PemObject(
            PRIVATE_KEY_LABEL,
            new PrivateKeyInfo(Signatures.ALGORITHM, new DEROctetString(key.getEncoded()))
                .getEncoded()));
  }

  static void write(Path file, PemObject object) throws IOException {
    ConfigFiles.createPrivate(file, encodeBlock(object));
  }

  private static String encodeBlock(PemObject object) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }
}
