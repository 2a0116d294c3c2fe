package io.evenkeel.snapshot.blob;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens repositories within what the operator's {@link #FILE} allows. It reads that each time, so a
 * new folder or key needs no restart.
 *
 * @param settings the node's settings folder, without which nothing is allowed
 */
public record Storage(@Nullable Path settings) {
  public static final String FILE = "snapshots.json";

  record S3Account(
      String endpoint, String region, String accessKey, String secretKey, boolean pathStyle) {
    @Override
    public String toString() {
      return endpoint;
    }
  }

  /** Fails as in an outage while the file does not allow it, since that may be half written. */
  public Blobs open(Repository repository) {
    return new ReopenedBlobs(
        () -> {
          try {
            return allowed(repository);
          } catch (ApiException e) {
            throw Blobs.failure(e.reason());
          }
        });
  }

  /** The repository as the file has it now. Throws a 400 if that does not allow it. */
  public Blobs allowed(Repository repository) {
    if (settings == null) {
      throw repository.invalid("this node has no settings folder");
    }
    Path file = settings.resolve(FILE);
    try {
      JsonNode allowed =
          Files.exists(file, LinkOption.NOFOLLOW_LINKS)
              ? StrictJson.MAPPER.readTree(Files.readAllBytes(file))
              : StrictJson.newObject();
      if (!allowed.isObject()) {
        throw repository.invalid(file + " is not a JSON object");
      }
      return repository.type().equals("fs")
          ? folder(repository, settings, allowed.path("folders"))
          : bucket(repository, allowed.path("s3"));
    } catch (JacksonException _) {
      // The parser's message could quote a key.
      throw repository.invalid(file + " is not valid JSON");
    } catch (InvalidPathException e) {
      throw repository.invalid("not a path: " + e.getReason());
    } catch (IOException e) {
      throw Blobs.failure("cannot open [" + repository.name() + "]: " + e);
    }
  }

  /**
   * Throws a 400 unless a repository that is being registered is allowed and can be used here. In
   * one that is in use, a path that leads nowhere is a failure to outwait, as of a lost mount.
   */
  public void check(Repository repository) {
    try {
      if (allowed(repository) instanceof FolderBlobs folder) {
        folder.check(repository.readOnly());
      }
    } catch (ApiException e) {
      throw e.status() == 400 ? e : repository.invalid(e.reason());
    }
  }

  private static Blobs folder(Repository repository, Path settings, JsonNode listed)
      throws IOException {
    var folders = new ArrayList<Path>();
    for (String each :
        listed.isEmpty()
            ? List.of("snapshots")
            : listed.valueStream().map(JsonNode::asText).toList()) {
      folders.add(real(settings.resolve(each)));
    }
    String given = repository.required("location");
    Path location = real(folders.getFirst().resolve(given));
    if (folders.stream().noneMatch(location::startsWith)) {
      throw repository.invalid(
          "location [%s] is not under one of %s. To allow another folder, list it under \"folders\" in %s"
              .formatted(given, folders, FILE));
    }
    return new FolderBlobs(location);
  }

  /** Follows the links in as much of the path as exists. */
  private static Path real(Path given) throws IOException {
    Path path = given.toAbsolutePath().normalize();
    return Files.exists(path)
        ? path.toRealPath()
        : real(requireNonNull(path.getParent())).resolve(path.getFileName());
  }

  private static Blobs bucket(Repository repository, JsonNode clients) {
    String client = repository.settings().getOrDefault("client", "default");
    UnaryOperator<String> field =
        name -> {
          JsonNode value = clients.path(client).path(name);
          if (!value.isTextual() || !value.asText().matches("\\p{Graph}+")) {
            throw repository.invalid("%s has no valid s3.%s.%s".formatted(FILE, client, name));
          }
          return value.asText();
        };
    String bucket = repository.required("bucket");
    String path = repository.settings().getOrDefault("base_path", "").replaceAll("^/|/$", "");
    if (!bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")) {
      throw repository.invalid("[" + bucket + "] is not a bucket's name");
    }
    if (!path.isEmpty() && Stream.of(path.split("/", -1)).anyMatch(part -> part.matches("\\.*"))) {
      throw repository.invalid("[base_path] has an empty part, or one of dots alone");
    }
    var account =
        new S3Account(
            field.apply("endpoint"),
            field.apply("region"),
            field.apply("access_key"),
            field.apply("secret_key"),
            clients.path(client).path("path_style_access").asBoolean());
    if (!account.endpoint.matches("https?://[\\w.:\\[\\]-]+/?")) {
      throw repository.invalid(
          "s3.%s.endpoint in %s must be http[s]://HOST[:PORT]".formatted(client, FILE));
    }
    return new S3Blobs(account, bucket, path.isEmpty() ? "" : path + "/");
  }
}
