package statuspage

import (
	"embed"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy lets the browser load nothing from other hosts, and run no inline script.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// NewHandler serves only GET and HEAD. It refuses a Host header that is not an IP address, localhost or one of
// hostNames, because another site can make its own name resolve to this server and then read the page.
func (p *Page) NewHandler(hostNames []string) http.Handler {
	router := http.NewServeMux()
	router.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, assets, "assets/index.html") })
	router.Handle("GET /assets/{name}", http.FileServerFS(assets))
	router.HandleFunc("GET /state", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(p.getState()) // Only a closed connection fails.
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hostName := (&url.URL{Host: r.Host}).Hostname()
		if _, err := netip.ParseAddr(hostName); err != nil && hostName != "localhost" && !slices.Contains(hostNames, hostName) {
			http.Error(w, fmt.Sprintf("host name %q is not allowed: use the IP address, or pass the name to --allowed-hosts", hostName), http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		router.ServeHTTP(w, r)
	})
}
