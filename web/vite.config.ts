import { defineConfig } from "vite";

// A few files with fixed names, which crates/tideline-api embeds.
export default defineConfig({
  build: {
    emptyOutDir: false,
    modulePreload: false,
    chunkSizeWarningLimit: 1000,
    assetsInlineLimit: 0,
    rollupOptions: {
      output: {
        entryFileNames: "editor.js",
        chunkFileNames: "[name].js",
        assetFileNames: ({ names: [name] }) =>
          name.endsWith(".css") ? "editor.css" : name.replace(/\.mjs$/, ".js"),
      },
    },
  },
});
