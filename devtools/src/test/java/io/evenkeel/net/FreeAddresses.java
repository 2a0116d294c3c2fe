package io.evenkeel.net;

import io.evenkeel.runtime.Address;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Addresses to listen on. A port that the system has picked and got back will not do, since any
 * other socket on the machine may be given it next.
 */
public final class FreeAddresses implements AutoCloseable {
  private final PortBlock ports;
  private int taken;

  public FreeAddresses() {
    try {
      ports = PortBlock.claim();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Address next() {
    return new Address("127.0.0.1", ports.port() + taken++);
  }

  @Override
  public void close() throws IOException {
    ports.close();
  }
}
