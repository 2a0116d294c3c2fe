package io.evenkeel.config;

import io.evenkeel.runtime.Address;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One node's own settings.
 *
 * @param name unique in the cluster, such as {@code server-3}
 * @param data the folder that this node alone writes to
 * @param address where the other nodes reach it
 * @param bindHost the interface that it listens on, at the address's port
 * @param machine servers with the same label never hold the same group
 * @param zone the rack or other unit that fails together
 * @param tls the files for mutual TLS, without which the node listens on loopback only
 * @param settings the folder of the cluster's settings, without which it opens no snapshot
 *     repository
 */
public record NodeConfig(
    String name,
    Path data,
    Address address,
    String bindHost,
    String machine,
    String zone,
    @Nullable TlsFiles tls,
    @Nullable Path settings) {
  public NodeConfig(
      String name,
      Path data,
      Address address,
      String bindHost,
      String machine,
      String zone,
      @Nullable TlsFiles tls) {
    this(name, data, address, bindHost, machine, zone, tls, null);
  }
}
