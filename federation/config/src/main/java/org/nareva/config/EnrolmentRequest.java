package org.nareva.config;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.bouncycastle.util.io.pem.PemObject;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.EnrolmentDocument;
import org.nareva.protocol.v1.Signed;

/**
 * A node's verified request to be listed in a roster. It holds public keys only.
 *
 * <p>Its signature proves possession of the keys, not who sent it: the consortium must compare
 * {@code fingerprint} with the sender over another channel.
 */
public record EnrolmentRequest(Member member, ByteString rootPublicKey, String fingerprint) {
  private static final String DOMAIN = "nareva.enrolment.v1";
  private static final String PEM_TYPE = "NAREVA ENROLMENT REQUEST";

  public static EnrolmentRequest read(Path file) {
    return readFile(file, content -> verify(Signed.parseFrom(content)));
  }

  /** Returns the verified content of {@code file}, as its node signed it. */
  static Signed readSigned(Path file) {
    return readFile(
        file,
        content -> {
          Signed signed = Signed.parseFrom(content);
          var _ = verify(signed);
          return signed;
        });
  }

  private static <T> T readFile(Path file, PemFiles.Decoder<T> decoder) {
    ConfigException.require(
        !EnrolmentBatch.isBatchFile(file),
        "%s is a batch, which only 'roster sign --add' and 'roster inspect' take",
        file);
    try {
      return PemFiles.read(file, decoder);
    } catch (ConfigException e) {
      throw new ConfigException(file + " is not an intact signing request; ask for a new copy", e);
    }
  }

  static Path getFile(Path directory, String id) {
    return directory.resolve(id + ".request");
  }

  static void write(Path file, Identity identity, Member member, ByteString rootPublicKey)
      throws IOException {
    EnrolmentDocument document =
        EnrolmentDocument.newBuilder()
            .setMember(member.toMessage().toBuilder().clearFormerSigningKeys())
            .setRootPublicKey(rootPublicKey)
            .build();
    PemFiles.write(file, new PemObject(PEM_TYPE, identity.sign(DOMAIN, document).toByteArray()));
  }

  static EnrolmentRequest verify(Signed signed) throws IOException, GeneralSecurityException {
    EnrolmentDocument document = EnrolmentDocument.parseFrom(signed.getBody());
    Member member = Member.fromMessage(document.getMember());
    if (!member.verify(DOMAIN, signed) || !member.formerSigningKeys().isEmpty()) {
      throw new GeneralSecurityException("the signature is not the member's");
    }
    return new EnrolmentRequest(
        member.withKeyMetadata(
            new KeyMetadata(KeyOrigin.ENROLMENT, member.keyMetadata().replacedSigningKey())),
        document.getRootPublicKey(),
        Hashes.toHex(Hashes.compute(signed.getBody())));
  }
}
