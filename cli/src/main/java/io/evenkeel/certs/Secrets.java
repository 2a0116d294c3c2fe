package io.evenkeel.certs;

import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Makes secrets, and files that only their owner can read. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  public static String randomHex(int bytes) {
    byte[] random = new byte[bytes];
    RANDOM.nextBytes(random);
    return HexFormat.of().formatHex(random);
  }

  /** Creates or replaces a file in one step. At no moment can another user read it. */
  public static void write(Path file, String text) throws IOException {
    var ownerOnly = PosixFilePermissions.fromString("rw-------");
    DurableFiles.replace(file, text, PosixFilePermissions.asFileAttribute(ownerOnly));
  }
}
