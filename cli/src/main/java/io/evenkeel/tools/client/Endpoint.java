package io.evenkeel.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.TextFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster is and how to be let in.
 *
 * @param credentials {@code user:password} for HTTP basic authentication
 * @param authority a PEM file with the certificate to trust instead of the system's
 */
public record Endpoint(List<URI> urls, @Nullable String credentials, @Nullable Path authority) {
  public Endpoint {
    if (urls.isEmpty()) {
      throw new CommandException("Give at least one URL.");
    }
    urls.forEach(Endpoint::check);
    urls = List.copyOf(urls);
  }

  /** An endpoint without credentials, such as a local cluster's. */
  public static Endpoint of(List<URI> urls) {
    return new Endpoint(urls, null, null);
  }

  /** An endpoint whose {@code user:password} is in a file. */
  public static Endpoint of(List<URI> urls, @Nullable Path credentials, @Nullable Path authority) {
    return new Endpoint(urls, credentials == null ? null : read(credentials), authority);
  }

  /** The same credentials for one URL only. */
  public Endpoint only(URI url) {
    return new Endpoint(List.of(url), credentials, authority);
  }

  /** The value of the {@code Authorization} header, if there are credentials. */
  public @Nullable String authorization() {
    return credentials == null
        ? null
        : "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return urls.toString();
  }

  private static String read(Path file) {
    try {
      String line = TextFiles.read(file).strip();
      if (!line.contains(":") || line.contains("\n")) {
        throw new CommandException(file + " must hold one line, user:password.");
      }
      return line;
    } catch (IOException e) {
      throw new CommandException("Cannot read credentials from " + file + ".", e);
    }
  }

  private static void check(URI url) {
    if (url.getUserInfo() != null) {
      throw new CommandException("Pass the password with --credentials FILE, not in the URL.");
    }
    boolean http = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
    if (!http || url.getHost() == null) {
      throw new CommandException("'" + url + "' is not a URL such as http://127.0.0.1:9200.");
    }
  }
}
