package io.evenkeel.tools.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.launch.StartLines;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.regex.Pattern;

/** What a node has logged since it was launched, which tells how far its start has come. */
public record NodeLog(NodeFolder node, long fromByte) {
  private static final Pattern JOINED_AT = Pattern.compile(StartLines.JOINED + "(\\d+)\n");

  /** Whether this is a running server that the map does not know of yet. */
  public boolean isJoining() {
    return isServer() && joinedAtVersion().isEmpty() && node.isRunning();
  }

  boolean isServer() {
    return node.name().startsWith("server-");
  }

  boolean hasStarted() {
    return text().contains(node.name() + StartLines.STARTED);
  }

  Optional<Long> joinedAtVersion() {
    return JOINED_AT.matcher(text()).results().findFirst().map(m -> Long.valueOf(m.group(1)));
  }

  /** A sentence on a start that went wrong, with the node's own last words. */
  String explain(String failure) {
    String last =
        text().lines().filter(line -> !line.startsWith("\t")).reduce("", (_, line) -> line);
    return "%s %s (%s); see %s."
        .formatted(node.name(), failure, last.replaceFirst("\\.$", ""), node.log());
  }

  private String text() {
    try (InputStream in = Files.newInputStream(node.log())) {
      in.skipNBytes(Math.min(fromByte, Files.size(node.log())));
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
