package org.nareva.config;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bouncycastle.util.io.pem.PemObject;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.EnrolmentBatchDocument;
import org.nareva.protocol.v1.EnrolmentDocument;
import org.nareva.protocol.v1.Signed;

/**
 * The requests of one region's new sites, for which a replica of that region, the voucher, has
 * signed. The consortium must compare {@code fingerprint} with the region's administrator over
 * another channel; it covers every request.
 */
public record EnrolmentBatch(
    String regionId, ByteString voucherKey, List<EnrolmentRequest> requests, String fingerprint) {
  static final String DOMAIN = "nareva.enrolment-batch.v1";
  static final String PEM_TYPE = "NAREVA ENROLMENT BATCH";

  public EnrolmentBatch {
    Member.requireId(regionId);
    requests = List.copyOf(requests);
    requests.forEach(request -> requireOwnSite(regionId, request.member()));
  }

  public static boolean isBatchFile(Path file) {
    return PemFiles.hasBlock(file, PEM_TYPE);
  }

  /** Verifies the signatures. {@link RosterDraft} checks that the voucher is the region's. */
  public static EnrolmentBatch read(Path file) {
    try {
      return PemFiles.read(file, content -> verify(Signed.parseFrom(content)));
    } catch (ConfigException e) {
      throw new ConfigException(
          file + " is not an intact batch of one region's sites; ask for a new copy", e);
    }
  }

  static void write(
      Path file,
      Member voucher,
      Identity keys,
      List<ByteString> rootPublicKeys,
      List<Path> requestFiles)
      throws IOException {
    ConfigException.require(
        voucher.role() == Role.REGION,
        "only a regional replica can vouch, and %s has role %s",
        voucher.id(),
        voucher.role());
    ConfigException.require(!Files.exists(file), "%s exists; name a new file", file);
    Map<String, Signed> requestsById = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Path requestFile : requestFiles) {
      // One read, so that the checked request is the signed one.
      Signed signed = EnrolmentRequest.readSigned(requestFile);
      EnrolmentDocument request = EnrolmentDocument.parseFrom(signed.getBody());
      Member site = Member.fromMessage(request.getMember());
      ConfigException.require(
          rootPublicKeys.contains(request.getRootPublicKey()),
          "the request of %s names another root public key",
          site.id());
      requireOwnSite(voucher.group(), site);
      ConfigException.require(
          requestsById.put(site.id(), signed) == null,
          "%s repeats the id %s; give one request for each site",
          requestFile,
          site.id());
    }
    EnrolmentBatchDocument document =
        EnrolmentBatchDocument.newBuilder()
            .setVoucherKey(keys.getPublicSigningKey())
            .setRegionId(voucher.group())
            .addAllRequests(requestsById.values())
            .build();
    PemFiles.write(file, new PemObject(PEM_TYPE, keys.sign(DOMAIN, document).toByteArray()));
  }

  private static EnrolmentBatch verify(Signed signed) throws IOException, GeneralSecurityException {
    EnrolmentBatchDocument document = EnrolmentBatchDocument.parseFrom(signed.getBody());
    if (!Signatures.verify(document.getVoucherKey(), DOMAIN, signed)) {
      throw new GeneralSecurityException("the signature is not the voucher's");
    }
    List<EnrolmentRequest> requests = new ArrayList<>();
    for (Signed request : document.getRequestsList()) {
      requests.add(EnrolmentRequest.verify(request));
    }
    return new EnrolmentBatch(
        document.getRegionId(),
        document.getVoucherKey(),
        requests,
        Hashes.toHex(Hashes.compute(signed.getBody())));
  }

  private static void requireOwnSite(String regionId, Member member) {
    ConfigException.require(
        member.role() == Role.SITE && member.group().equals(regionId),
        "%s has role %s and group \"%s\", but this batch may hold only sites of region %s",
        member.id(),
        member.role(),
        member.group(),
        regionId);
    ConfigException.require(
        member.maxPatientCount() == 0,
        "%s declares max_patients, which only 'roster sign --max-patients' may set",
        member.id());
  }
}
