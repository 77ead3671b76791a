package org.nareva.documents;

import com.google.protobuf.ByteString;
import org.nareva.config.Member;

/**
 * A verified round key of a spec.
 *
 * @param point the holder's Shamir evaluation point: its roster index plus 1
 */
public record HolderKey(Member holder, int point, ByteString publicKey) {}
