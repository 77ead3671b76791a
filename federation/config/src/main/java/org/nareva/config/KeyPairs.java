package org.nareva.config;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;

/** Compares the two halves of an RSA, ECDSA or EdDSA key. */
final class KeyPairs {
  private KeyPairs() {}

  static boolean isMatching(PrivateKey privateKey, PublicKey publicKey) {
    if (privateKey instanceof RSAKey first && publicKey instanceof RSAKey second) {
      return first.getModulus().equals(second.getModulus());
    }
    try {
      Signature signature =
          Signature.getInstance(privateKey instanceof ECKey ? "SHA256withECDSA" : "EdDSA");
      signature.initSign(privateKey);
      byte[] proof = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(proof);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
