package io.evenkeel.schema.value;

import io.netty.util.NetUtil;
import java.math.BigInteger;

/** A run of IP addresses, each as 32 hexadecimal digits. IPv4 is mapped into IPv6. */
public record IpBlock(String first, String last) {
  private static final int BITS = 128;
  private static final int LONGEST = 100;
  private static final BigInteger IPV4_PREFIX = BigInteger.valueOf(0xffffL << 32);

  /** Reads one address, or throws {@link IllegalArgumentException}. */
  public static IpBlock ofAddress(String text) {
    return of(text, 0);
  }

  /** The same for an address or a block such as {@code 192.0.2.0/24}. */
  public static IpBlock of(String text) {
    int slash = text.indexOf('/');
    if (slash < 0) {
      return ofAddress(text);
    }
    String address = text.substring(0, slash);
    String prefix = text.substring(slash + 1);
    int most = address.contains(":") ? BITS : Integer.SIZE;
    if (!prefix.matches("\\d{1,3}") || Integer.parseInt(prefix) > most) {
      throw new IllegalArgumentException("Illegal prefix length in [%.100s]".formatted(text));
    }
    return of(address, most - Integer.parseInt(prefix));
  }

  private static IpBlock of(String address, int freeBits) {
    byte[] bytes =
        address.length() > LONGEST || !address.matches("[0-9a-fA-F:.]+")
            ? null
            : NetUtil.createByteArrayFromIpAddressString(address);
    if (bytes == null) {
      throw new IllegalArgumentException("[%.100s] is not an IP string literal".formatted(address));
    }
    BigInteger number =
        new BigInteger(1, bytes).or(bytes.length == 4 ? IPV4_PREFIX : BigInteger.ZERO);
    BigInteger free = BigInteger.ONE.shiftLeft(freeBits).subtract(BigInteger.ONE);
    return new IpBlock("%032x".formatted(number.andNot(free)), "%032x".formatted(number.or(free)));
  }
}
