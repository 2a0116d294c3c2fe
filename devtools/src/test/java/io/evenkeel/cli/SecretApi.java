package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.evenkeel.certs.Authority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;

/** Stands in for the Kubernetes API, as far as JSON patches to one secret go. */
final class SecretApi implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final String TOKEN = "token-of-the-account";

  private final HttpsServer server;
  private final String path;
  private volatile Map<String, String> data = Map.of();

  /** Writes the token and ca.crt that it accepts to the account's folder. */
  SecretApi(String path, Path account) throws IOException, GeneralSecurityException {
    this.path = path;
    Authority authority = Authority.create("kubernetes");
    Authority.writeTrusted(Files.createDirectories(account).resolve("ca.crt"), List.of(authority));
    Files.writeString(account.resolve("token"), TOKEN);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls(authority.issueForHttps(List.of(HOST)))));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(patch(exchange), -1);
          }
        });
    server.start();
  }

  int port() {
    return server.getAddress().getPort();
  }

  /** As {@code kubectl create secret generic --from-file} does. */
  void create(Path folder) throws IOException {
    var entries = new HashMap<String, String>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        entries.put(
            "/data/" + file.getFileName(),
            Base64.getEncoder().encodeToString(Files.readAllBytes(file)));
      }
    }
    data = entries;
  }

  Map<String, String> data() {
    return data;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private int patch(HttpExchange request) throws IOException {
    if (!("Bearer " + TOKEN).equals(request.getRequestHeaders().getFirst("Authorization"))) {
      return 401;
    } else if (!request.getRequestMethod().equals("PATCH")
        || !request.getRequestURI().getPath().equals(path)) {
      return 403;
    } else if (!"application/json-patch+json"
        .equals(request.getRequestHeaders().getFirst("Content-Type"))) {
      return 415;
    }
    var patched = new HashMap<>(data);
    for (JsonNode step : new ObjectMapper().readTree(request.getRequestBody())) {
      String key = step.path("path").asText();
      boolean applies =
          switch (step.path("op").asText()) {
            case "test" -> step.path("value").asText().equals(patched.get(key));
            case "remove" -> patched.remove(key) != null;
            default -> false;
          };
      if (!applies) {
        return 422;
      }
    }
    data = patched;
    return 200;
  }

  private static SSLContext tls(Authority.Identity own)
      throws IOException, GeneralSecurityException {
    char[] password = "password".toCharArray();
    var keys = KeyStore.getInstance("PKCS12");
    keys.load(null, null);
    Certificate certificate = new JcaX509CertificateConverter().getCertificate(own.certificate());
    keys.setKeyEntry("api", own.key(), password, new Certificate[] {certificate});
    var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    managers.init(keys, password);
    var context = SSLContext.getInstance("TLS");
    context.init(managers.getKeyManagers(), null, null);
    return context;
  }
}
