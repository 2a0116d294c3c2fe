package io.evenkeel.launch;

import io.evenkeel.runtime.Address;
import picocli.CommandLine.Option;

/** The address of a node that the settings do not list: a picocli mixin. */
final class AddressOption {
  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where other nodes reach it.")
  private String text = "";

  Address get() {
    return Address.parse(text);
  }
}
